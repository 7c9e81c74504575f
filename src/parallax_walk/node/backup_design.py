"""The switch between the designs for backups, for measurements. It is no setting of a site."""

import os

from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.environment import DEFAULT_BACKUP_DESIGN, BackupDesign

VARIABLE_NAME = "PARALLAX_BACKUP_DESIGN"


def read_backup_design() -> BackupDesign:
    name = os.environ.get(VARIABLE_NAME) or DEFAULT_BACKUP_DESIGN
    try:
        return BackupDesign(name)
    except ValueError:
        raise ConfigurationError(
            f"{VARIABLE_NAME} must be one of {', '.join(BackupDesign)}, got {name!r}"
        ) from None
