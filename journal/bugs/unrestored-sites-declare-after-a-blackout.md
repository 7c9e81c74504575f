# Unrestored sites declare their spending after a blackout

**Symptom.** The promise check (seed 7302, 10 sites) reported five declarations at sites that were never restored. All sites had lost power, three were restored from files,
and `recover` stated a possible loss.

**Why it must be so.** Seven members had their state, and a replacement quorum of ten is eight. A reservation is witnessed by six. Suppose that site X made one, stored by itself,
the three restored sites and two others, then released against it, and that X and those two came back from disk images. That is three unnoticed rollbacks, the number that the
protocol tolerates. Every disk is then exactly as in the run in which X only rebooted and never made that reservation. A rule that lets X train in the one run lets it exceed
epsilon in the other. Adding a fixed margin does not help: the images can be any number of reservations old.

With eight intact members, four disks of any witness quorum answer, and X needs no declaration. At 600 members this takes over 240 visible restores at once.

**Change.** None in the product; docs/privacy.md already lists the case. The check expected no declaration at any unrestored site. It now accepts one only for missing tables,
and only if the last fault left fewer intact members than a replacement quorum.
