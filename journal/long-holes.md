# A long hole in the input of a peer without SACK

Fast recovery fills it at one segment a round trip. Letting the peer time out cut the rest of an upload from up to 40 s to about 1 s
([the experiment](experiments/holes/test_uploads.py)).
