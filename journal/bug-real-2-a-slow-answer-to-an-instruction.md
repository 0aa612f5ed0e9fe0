# The operator was told that an instruction had failed, when it was in force

**How it showed.** On busy cores `TestTheOperatorCanGoOnWithoutAMajority` failed with `context deadline exceeded`, while the coordinator's log showed that it had taken the instruction and was convening.

**The cause.** After it has passed on an override or a restore, the command asks the coordinator how it is until it serves. It gave each answer the one second that members give each other, and ended at the first that was late.

**The fix.** Each answer gets the 15 s that the instruction itself gets. `TestAnInstructionOutlastsASlowAnswer` shows it.

**The cost.** If the coordinator freezes meanwhile, the command says so after 15 s, and not after one.
