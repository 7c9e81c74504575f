# A restore that only a certificate revealed did not reach the privacy budget

**Found by** an independent review of the restore fixes, and then shown in the simulator. A site was restored from a disk image,
and all others from later backups that lacked its last release. It logged `restore_detected`, yet trained without a
declaration after the recovery, so that release was refunded.

**Cause.** The budget read the evidence of a restore once, from the state directory, where a disk image resembles a reboot.

**Fix.** Each exchange also tells the budget files whether the replica has found its own state lost. The existing rule
for a restored state directory then applies.

**Cost.** Such a site declares its spending after a recovery with a possible loss. A declaration from before the start counts.

**Test.** `test_disk_image_that_a_certificate_reveals_needs_a_declaration_after_a_recovery`.
