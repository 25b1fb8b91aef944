// Package offheap allocates memory that the garbage collector does not manage.
package offheap
