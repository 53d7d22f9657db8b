# The probe was served where no player could connect

**Who found it.** An independent test of the operator's tools, and a reading of how each tool trusts the gates.

**How it showed.** With a `public.pem` for another name, or one that had expired, `probe` said "served" of gates that players would refuse.

**Cause.** It shared the bots' trust, which pins `public.pem`. A pin skips the names, the dates and the chain. Admissions pin no certificate that an authority has signed.

**Fix.** The probe trusts as an admission does. It also waits until the client gives up, where both limits had been 10 s, so that it prints the client's reason.

**Test.** `the_probe_refuses_a_certificate_that_players_would_refuse`.

**Cost.** With a private authority the probe needs `SSL_CERT_FILE`, as players do.
