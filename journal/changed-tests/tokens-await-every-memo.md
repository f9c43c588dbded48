# Tokens wait for every gateway

After a restore, a token [gives no order](../bugs/outdated-memo-revives-token.md) until every gateway is heard, or the fleet is resumed.

- `nothing_is_sealed_after_a_restore_until_one_of_two_gateways_that_may_be_cut_off_is_back_or_removed` removes an unheard gateway with a token. It now resumes first, and asserts the same, and that the `resume` alone seals nothing.
  Exempting removals instead would let a revoked token remove the gateway that knows of it.
- `a_token_that_was_revoked_after_the_backup_gives_no_order_before_or_after_the_gateways_start` is stricter: only the last gateway to start has the revocation.
