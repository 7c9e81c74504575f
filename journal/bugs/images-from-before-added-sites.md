# Disk images from before sites were added fork the ledger (open)

**Found by** an independent test of restores. Five real nodes were imaged, and three sites were added. All stopped, and the five were restored at block level
and started first. They resumed at once, a read went from step 164 to 15, and all eight raised the fork alarm when the three returned.

**Cause.** A blackout waits for the members of the manifest, and the images restored one without the added sites.

**Why no fix is possible.** Every running site has exactly the disk that a plain blackout at the time of the images would have left, and it reaches no other site.
After that blackout the walk must resume by itself. Deleting `restore-marker`, installing the current `manifest.json`, or a running added site prevents it.

**Test.** `test_images_of_all_founders_wait_for_a_site_added_later` in `tests/simulator/test_committees.py`, an expected failure without the current manifest.
