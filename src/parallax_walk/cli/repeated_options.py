"""Refuses conflicting values of a single-value option, of which typer would keep the last."""

import copy
from typing import Any

from typer.core import TyperCommand, TyperOption

from parallax_walk.errors import ConfigurationError


class SingleValueCommand(TyperCommand):
    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        # The parser consumes its list.
        remaining_arguments = super().parse_args(ctx, list(args))
        parameters = [copy.copy(parameter) for parameter in self.params]
        options = [
            parameter
            for parameter in parameters
            if isinstance(parameter, TyperOption) and not (parameter.multiple or parameter.is_flag)
        ]
        for option in options:
            option.multiple = True
        parser = TyperCommand(self.name, params=parameters).make_parser(ctx)
        values, _, _ = parser.parse_args(list(args))
        for option in options:
            if len(distinct_values := set(values.get(option.name or "") or ())) > 1:
                raise ConfigurationError(
                    f"{option.opts[0]} has several values, {sorted(distinct_values)}, but applies "
                    "to the whole run; run the command once for each value"
                )
        return remaining_arguments
