# A repeated bootstrap restored the end of the archive instead of the operator's time

An independent tester read that the target of `cuesta deploy restore --time` was deleted as soon as the data directory existed. Patroni
discards that directory if a later step of its bootstrap fails. The next attempt then brought back what the operator wanted to undo.

The maintenance service also deleted the target, whenever the local server answered, which it does during the bootstrap. Now only that
service deletes it, once Patroni has recorded the bootstrap's end in etcd. That costs nothing. The test is
`test_repeated_bootstrap_keeps_its_target`.
