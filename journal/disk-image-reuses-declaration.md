# A declaration inside a disk image was accepted again

**Found by** an independent test of the budget. An image was taken between `declare-budget` and the node's start. Restored from it, the site trained to a true 165%.

**Cause.** An image keeps the ctime by which a copied declaration is recognized, and no node had seen this one yet.

**Fix.** The command records the kernel's boot id, the identity of the budget file's mount, and whether `restore-marker` exists. A restored node rejects the declaration if
any of them has changed since. The first fix lacked the mount, and missed an image without `restore-marker` that was put back without a reboot.

**Cost.** After such a reboot or remount the operator repeats the declaration. ZFS can roll back while mounted, so there a restored site declares while its node runs.

**Test.** `test_new_declaration_in_a_disk_image_is_rejected`.
