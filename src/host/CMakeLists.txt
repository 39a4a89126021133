include(journal.cmake)

target_sources(holdfast_server PRIVATE
  acceptor.cpp courier.cpp debts.cpp drainer.cpp early_replies.cpp endpoints.cpp health_report.cpp
  judge.cpp line.cpp line_early.cpp
  line_input.cpp line_output.cpp listener.cpp lookups.cpp newcomers.cpp poller.cpp prober.cpp
  resumer.cpp roster.cpp rounds.cpp shard.cpp sleepers.cpp upstreams.cpp wire.cpp)
target_link_libraries(holdfast_server PUBLIC holdfast_engine holdfast_journal)
