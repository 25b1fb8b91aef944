# The standard mix without versioned buckets and delimiters, so that PostgreSQL does the same work as a cell.
objects_per_bucket: 1000
versioned_bucket_fraction: 0
delimiter_list_fraction: 0
