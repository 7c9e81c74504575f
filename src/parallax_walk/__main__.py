"""`python -m parallax_walk` runs the `parallax` command."""

from parallax_walk.cli.app import main

main()
