"""A backup that `cp -al` made of the stopped store is put back some seconds later. It lacks
confirmed payments, so it must be refused, or else lose none. If it is refused, the real store is
put back. The control copies with `cp -a`.
"""
from till import Till
from rig import CONTROL, run


def case(lab):
    till = Till(lab)
    till.start()
    till.pay(1)
    lab.stop()
    lab.sh(f"cp {'-a' if CONTROL else '-al'} {lab.store} {lab.tmp}/backup")
    if not till.start():
        return "a store whose files have other names is refused"
    till.pay(5)
    lab.stop()
    lab.sh(f"cd {lab.tmp}; mv store real; mv backup store")
    if not (admitted := till.start()):
        lab.sh(f"cd {lab.tmp}; rm -r store; mv real store")
        till.start()
    till.pay(1)
    return till.settle(f"the backup was {'admitted' if admitted else 'refused'}, and ")


run(case)
