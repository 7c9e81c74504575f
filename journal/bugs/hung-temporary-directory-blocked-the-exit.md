# A hung temporary directory held memory and blocked the exit

**Found** by an independent reading. While an archive's write hung, every further version that was requested stayed in memory, and the node
did not exit after SIGTERM.

**Cause.** An archive's weights were loaded before its write was queued, and the queue had no bound. Python joins executor threads at exit.

**Fix.** At most four archives hold weights, and the others wait with a timeout. Once the node has stopped and closed its store, the process exits
after 5 s, whatever threads remain.

**Cost.** Such an exit can leave a staging directory in the temporary directory.

**Tests:** `test_hung_archive_write_bounds_the_loaded_weights` and `test_stopped_node_exits_while_an_executor_thread_hangs`.
