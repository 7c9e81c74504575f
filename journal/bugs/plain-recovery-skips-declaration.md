# A recovery while privacy was off reset a restored site's budget

**Found by** an independent test of the budget. A site that had declined training without privacy was restored to before its first charge, and later trained to a true 176%.

**Cause.** Only the current manifest and the restored files decided whether the site could have lost a private release.

**Fix.** A private enrolment, or a node.toml that requires privacy, counts too.

**Cost.** Such a site declares its spending once privacy is on again.

**Test.** `test_recovery_while_privacy_is_off_needs_a_declaration_after_a_private_enrolment`.
