package scenario

import "math"

// hostPlanner chooses the hosts of occurrences, which it must receive in time order. An agent and a service process each
// have at most one active fault. At any time each service has a host that is neither removed nor restarting.
type hostPlanner struct {
	fleet   *Fleet
	ingests []Ingest // By service.
	hosts   []hostPlan
}

// hostPlan holds the ends of the latest faults of one host. After its removal, all are infinite.
type hostPlan struct {
	agentFaultEndS, serviceFaultEndS float64
	// outageEndS is the time from which new requests use the host again.
	outageEndS float64
}

func newHostPlanner(s *Scenario) *hostPlanner {
	return &hostPlanner{fleet: &s.Fleet, ingests: s.GetServiceIngests(), hosts: make([]hostPlan, s.Fleet.Hosts)}
}

func (p *hostPlanner) chooseHosts(occurrence *Occurrence) {
	firstHost, hostCount := p.fleet.HotHosts, p.fleet.Hosts-p.fleet.HotHosts
	if occurrence.Target == TargetHotAgent {
		firstHost, hostCount = 0, p.fleet.HotHosts
	}
	for _, offset := range occurrence.ShuffleCandidates(hostCount) {
		if len(occurrence.Hosts) == occurrence.Count {
			return
		}
		if host := firstHost + offset; p.isEligible(host, &occurrence.Fault) {
			occurrence.Hosts = append(occurrence.Hosts, host)
			p.hosts[host].addFault(&occurrence.Fault)
		}
	}
}

func (p *hostPlanner) isEligible(host int, fault *Fault) bool {
	if fault.TargetsAgents() {
		return p.hosts[host].agentFaultEndS <= fault.AtS && (!fault.RemovesHost() || p.hasAvailableReplica(host, fault.AtS))
	}
	if p.ingests[p.fleet.GetService(host)] == IngestOTLP || p.hosts[host].serviceFaultEndS > fault.AtS {
		return false
	}
	return fault.Action == ActionPause || p.hasAvailableReplica(host, fault.AtS)
}

// hasAvailableReplica reports whether another host of the same service takes new requests at timeS.
func (p *hostPlanner) hasAvailableReplica(host int, timeS float64) bool {
	service := p.fleet.GetService(host)
	for replica := p.fleet.GetFirstHost(service); replica < p.fleet.GetFirstHost(service+1); replica++ {
		if replica != host && p.hosts[replica].outageEndS <= timeS {
			return true
		}
	}
	return false
}

func (plan *hostPlan) addFault(fault *Fault) {
	switch {
	case fault.RemovesHost():
		*plan = hostPlan{agentFaultEndS: math.Inf(1), serviceFaultEndS: math.Inf(1), outageEndS: math.Inf(1)}
	case fault.TargetsAgents():
		plan.agentFaultEndS = fault.getEndS()
	case fault.Action == ActionRestart:
		plan.serviceFaultEndS = fault.getEndS()
		plan.outageEndS = fault.getEndS()
	default:
		plan.serviceFaultEndS = fault.getEndS()
	}
}
