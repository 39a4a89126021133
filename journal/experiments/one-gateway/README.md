# Several workers as one gateway, and the front

`gateway-and-front.patch` lets several processes that take steps act as one gateway, with one table and one link to each upstream. It also adds `holdfast-front`, which offers those steps
over RESP to workers in any language. Apply it with `git apply`. It brings `journal/one-gateway.md` and `journal/front.md`, which have the designs and all that is missing.

It is not in the product yet, for these reasons:

- A worker whose store and mirror are both lost cannot be replaced, and all time-outs then wait for good.
- Its kernel tests have passed once, but have had no repeats, no sanitizer and no independent tester.
- It has run with at most 500 terminals, so none of its targets has been measured.
- The front is not packaged.
