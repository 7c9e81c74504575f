# Losses of 0.4.0 were shown after a change of the window length

**Found** by an independent reading of the loss sources. Release 0.4.0 recorded no `training.sequence_length`, so its losses counted as
comparable with every length. After a change, `versions`, `curve` and the dashboard showed them beside losses of other windows.

**Fix.** They are shown only until the loss source first changes.

**Cost.** They also stay hidden when that source returns. A length that changes before the first version is staged after the upgrade is not
noticed, like one that changed under 0.4.0.

**Test:** `test_losses_of_release_0_4_0_end_with_their_sequence_length`.
