# single-bucket.yaml under another name, second-0/bucket-0, so that a region can have both.
name: second
objects_per_bucket: 1e12
