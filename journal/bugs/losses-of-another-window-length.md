# Losses of 0.4.0 were shown after a change of the window length

**Found** by an independent reading of the loss sources. Release 0.4.0 recorded no `training.sequence_length`, so its losses counted as
comparable with every length. After a change, `versions`, `curve` and the dashboard showed them beside losses of other windows.

**Fix.** They are shown only until the loss source first changes. The first record after the upgrade stores the length, also in an idle walk.

**Cost.** They also stay hidden when that source returns. A length that changes before the upgraded walk commits that record is not
noticed, because 0.4.0's records do not have the earlier one.

**Tests:** `test_window_length_of_release_0_4_0_is_recorded_before_a_version_is_staged` and `test_losses_of_release_0_4_0_end_with_their_sequence_length`.
