# A declaration inside a disk image was accepted again

**Found by** an independent test of the budget. An image was taken between `declare-budget` and the node's start. Restored from it, the site trained to a true 165%.

**Cause.** An image keeps the ctime by which a copied declaration is recognized, and no node had seen this one yet.

**Fix.** The command records the kernel's boot id, and whether `restore-marker` exists. A restored node rejects the declaration if the machine has rebooted or that file was deleted since.

**Cost.** After such a reboot the operator repeats the declaration. An image without `restore-marker` that is put back without a reboot leaves neither sign.

**Test.** `test_new_declaration_in_a_disk_image_is_rejected`.
