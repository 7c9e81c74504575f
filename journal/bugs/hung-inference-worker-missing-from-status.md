# `status` omitted a hung inference worker

**Found** by an independent reading, and reproduced by suspending the worker of a real node. `/readyz` failed, but `status` showed nothing
until the worker was replaced after 300 s.

**Cause.** The watchdog's count of unanswered checks was used only for the replacement.

**Fix.** `status` and the dashboard show `inference_error` once a request or a ping has had no reply for a whole check interval of 10 s.

**Cost.** A single forward pass that takes that long is reported too, while it lasts.

**Test:** `test_hung_inference_worker_is_reported_before_it_is_replaced`.
