# A declaration inside a disk image was accepted again

**Found by** an independent test of the budget. An image was taken between `declare-budget` and the node's start. Restored from it, the site trained to a true 165%.

**Cause.** An image keeps the ctime by which a copied declaration is recognized, and no node had seen this one yet.

**Fix.** The command records the kernel's boot id, and whether `restore-marker` exists. A restored node rejects the declaration if the machine has rebooted or that file was deleted since.
If there was no such file to delete, it also rejects it after a remount of the budget file's volume, which an image needs. Doing so after every remount was tried, and refused a valid declaration after an offline backup.

**Cost.** After such a reboot or remount the operator repeats the declaration. ZFS can roll back while mounted, so it always counts as remounted.

**Test.** `test_new_declaration_in_a_disk_image_is_rejected`.
