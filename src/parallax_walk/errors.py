"""Exceptions whose messages are safe and useful to show to a user."""


class ParallaxError(Exception):
    """An operating error. The message names the cause and never contains note text."""


class ConfigurationError(ParallaxError):
    """A manifest, configuration file or command argument is invalid."""


class ContextLengthError(ConfigurationError):
    """A prompt does not fit into the model's context."""


class InvalidMessageError(ParallaxError):
    """A peer sent bytes that are malformed or fail verification."""


class UnknownTagError(InvalidMessageError):
    """A message has a type that a later release added."""


class UnknownSiteError(InvalidMessageError):
    """A record names a site that only a newer manifest can list."""


class CorruptDataError(ParallaxError):
    """Stored or received data does not decode, or does not match its hash."""


class StorageError(ParallaxError):
    """The state directory could not be read or written."""


class WorkerError(ParallaxError):
    """A training or inference worker failed or refused a request."""


class ReadRefusedError(ParallaxError):
    """The site cannot serve a version that is new enough for the reader."""


class UntrainableNotesError(ConfigurationError):
    """Most of a site's notes give no row, so its visits fail until the notes or settings change."""


class NonFiniteGradientError(WorkerError):
    """A step has diverged, or the machine is faulty."""


class MachineFaultError(WorkerError):
    """A computation gave a result that no healthy machine can give."""


class PrivacyBudgetError(WorkerError):
    """A release would exceed the site's differential privacy budget."""


class UnknownSpendingError(PrivacyBudgetError):
    """The spent budget is not confirmed, which can end without any change of the settings."""
