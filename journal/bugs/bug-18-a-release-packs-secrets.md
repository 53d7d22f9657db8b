# Bug 18: a release packed the cluster's keys

**How it showed.** Follow the steps for Kubernetes in a checkout, and make a release. Its tarball had every key, and `s3.env`.

**Cause.** `tools/release` copied whole folders, with whatever lay in them.

**Fix.** Every package is made from the files that git tracks: the program's, and also C's, Unity's, Rust's and TypeScript's, which had the same flaw. Git ignores
`keys/`, `*.env` and `local.toml` under `deploy/`, so that they are not added by accident. Outside a checkout nothing tells the project's files from others, so the release refuses.

**Test.** `tools/test-release` plants a secret in every folder of a copy, and looks in every package.

**Cost.** A release needs git. In a tree that is no checkout, `./test` says that it leaves out the packages.

**Review.** Read only: every package and the image's context. Nothing was found.
