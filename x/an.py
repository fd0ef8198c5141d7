import sys,os,struct,collections,bisect
d=sys.argv[1];T={};G={};seq={}
L=collections.defaultdict(dict);P=collections.defaultdict(dict);kind={}
for n in os.listdir(d):
    s=seq[n]=[]
    for k,p,t,x in struct.iter_unpack('4q',open(d+'/'+n,'rb').read()):
        if not k:break
        c=chr(k&255);t/=1e6
        if c=='L':L[p][x]=(t,k>255)
        elif c=='P':P[p][x]=t
        elif c in 'WwFfe':s.append((c,t))
        else:
            if c=='D':kind[p]=chr(x)
            if (n,c,p) not in T:T[n,c,p]=t;G[n,c,p]=k>255
def spans(n,a,b):
    o=[];st=None
    for c,t in seq[n]:
        if c==a:st=t
        elif c==b and st:o.append((st,t));st=None
    return o
q=lambda v:'/'.join('%.1f'%sorted(v)[int(len(v)*f)] for f in(.5,.9,.99)) if v else '-'
pr=[n for n in seq if n[:3]=='pri'];rl=[n for n in seq if n[:3]=='rel'];rp=[n for n in seq if n[:3]=='rep']
W={n:spans(n,'W','w') for n in pr};FF={n:spans(n,'F','f') for n in seq}
Ds=sorted(T['gen','D',p] for p in L);rows=[]
for p in L:
    D=T['gen','D',p];i=max(L[p],key=lambda x:L[p][x]);n='replica-%d'%(i+1);g=lambda n,c:T.get((n,c,p),D)-D
    ld=min(pr,key=lambda n:g(n,'A'));e=L[p][i][0]
    w0=min([a-D for a,b in W[ld] if a>D+g('gen','S')] or [0])
    fl=''.join(c for c,v in (('g',L[p][i][1] or G['gen','C',p]),('G',G.get((n,'A',p)) or G.get((n,'Q',p))),('F',any(a<e and b>D for a,b in FF[n])),('l',G.get((ld,'A',p))),('r',any(G.get((r,'A',p)) for r in rl))) if v)
    rows.append((e-D,g('gen','S'),w0,g(ld,'A'),g('gen','C'),max(g(r,'A') for r in rl),g(n,'R'),g(n,'A'),P[p].get(i,D)-D,g(n,'Q'),sorted(v[0] for v in L[p].values())[len(L[p])//2]-D,bisect.bisect(Ds,e)-bisect.bisect(Ds,D-5),kind[p]+fl))
for j,h in enumerate('lag sent wal0 leadA conf relays R A probe Q mid'.split()):print(h,q([r[j] for r in rows]),end='; ')
print('\nsync',q([b-a for n in pr for a,b in W[n]]),'flushcpu',q([b-a for n in rp for a,b in FF[n]]),'flush',q([b-a for n in rp for a,b in spans(n,'F','e')]))
rows.sort(reverse=True)
for part in rows,rows[:len(rows)//20]:print({c:round(100*sum(c in r[-1][1:] for r in part)/len(part)) for c in 'gGFlr'},'crowd %.1f'%(sum(r[-2] for r in part)/len(part)))
for r in rows[:int(sys.argv[2])]:print(*['%.1f'%v for v in r[:-2]],*r[-2:])
