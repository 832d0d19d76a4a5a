# Encryption of backups and the archive

## Problem

Backup files and the bucket held collar keys, group keys, notification URLs and every position in plain text. The check of
release 0.2.0 found a public bucket, but not stolen credentials or a copied file. Encryption adds a worse risk than it
removes if its key can be lost, so the first question was where the key comes from.

## The key

| Option | Verdict |
|---|---|
| A new random key in `deployment`, with a prompt to save it | Not built. An operator's copy of the directory from before the upgrade would silently stop sufficing, and a prompt cannot verify a copy. |
| A passphrase | Not built. Three empty hosts could no longer restore by themselves. |
| An age identity derived from the fleet key | Chosen. Nodes already refuse restored data without the fleet key, so there is nothing new to lose. It cannot be rotated, and whoever has both the fleet key and the bucket can read the archive. |

Nodes record the public half in the database, so a nightly `cuesta backup` that has only a database URL keeps working.
Recording the private half too would have kept `cuesta restore --replace` working without the key. It was rejected, because
one leaked dump would then open every later backup.

## The tool

| Option | Verdict |
|---|---|
| Barman Cloud 3.20 as it is | It has only server-side encryption. |
| Encrypt segments before Barman uploads them | Its base backup has no place for a filter. |
| Replace Barman's S3 class at run time, or put `rclone serve s3` with `crypt` before it | Not built. The first depends on private classes. The second adds a service on each host, and cannot read earlier objects by itself. |
| `pg_basebackup`, Zstandard, age (pyrage) and boto3, in Barman's layout | Chosen. Retention and prefetching become our code. The hosts lose one bundle of programs. |

## The interrupted prefetch

Barman downloads a prefetched segment straight to its final name, and ignores the download's failure. The restore command
then gave PostgreSQL a short segment, which aborts the recovery. A download now gets its name only when it is complete.

## Wrong guesses

- The WAL commands were first subcommands of `cuesta deploy`, whose imports include most of the backend. PostgreSQL starts
  them for every segment, so they moved to a module of their own.
- "Not found" was going to keep Barman's exit status 1. Every uncaught Python exception has that status too, and
  PostgreSQL would have taken it for the end of the WAL and promoted early.

## Under systemd

`python -m benchmarks.production_hosts --only restores` passed at f00d056, in one run on 8 cores with a load average near 40
and a local bucket. The loss of all disks lost 2.3 s of edits, and edits were saved again 56 s after the installation began.
A restore to an earlier time took 57 s. Barman took about 30 s for each in an earlier run under another load, so the runs do not show
the cost of the change.

## Limits

Objects of release 0.2.0 stay unencrypted until retention deletes them. Because those are accepted, encryption does not
prove who wrote an object: the bucket's write access must still be private. The test of an archive that spans the upgrade
writes its first half with the real Barman.

## The archive of release 0.2.0

Its objects were first left to expire, which kept collar keys readable for 31 days after the upgrade. The primary now encrypts
each of them without decompressing it. Uploading directly to the final name was rejected: a download that ends early would leave
a valid but truncated object, which a restore prefers. The upload goes to a staging name, and the bucket copies it.

## Two limits that were examined again

Neither loses confirmed data, breaks a promise or is open under the default settings, so both stay.

**The recovery key cannot be rotated.** It is stored only beside the fleet key, or in a file of the database's own account. Whoever reads
it there has the derived collar keys or the live data already, and a new recovery key would revoke neither. Later backups also need the
bucket's credentials, which can be replaced. A second key would add a way to lose every backup.

**A restore does not authenticate its source.** A forgery needs write access to the bucket or to the operator's files, which already
suffices to destroy the backups. Refusing unsigned data would refuse the backups of all three earlier releases, and accepting them
would leave a signature without effect.
