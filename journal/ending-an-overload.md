# Ending an overload

The causes are in [one bug](bugs/retries-deepened-an-overload.md) and [another](bugs/late-keepers-caused-downloads.md).
