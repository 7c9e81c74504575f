# Saves behind a slow link

The causes are in [one bug](bugs/short-visits-left-four-keepers.md) and [another](bugs/checkpoints-starved-versions.md).
